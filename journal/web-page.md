# The web page

The page had to come from any server, stay quick at 403,200 blocks, cost ingest nothing, and also exist as one file.
Figures are from `benchmarks/web.py` on a shared machine. Only one design was built: the others below lost on argument, not on a measurement.

## Render in Python, once

A script that renders JSON would need a second set of words and number formats, and escaping by hand. So Jinja renders
everything, with autoescaping. The served page and the report include the same template. Only the grid is drawn by a script.

Charts are SVG with positions in percent and no `viewBox` on the outer element. They stretch to a phone while their text keeps its size, with no script.

## A header, not a cookie

A cookie would give plain links and no script. But a cookie goes to every port of a host, and would have needed a second
way through the API's gate. So a public shell keeps the token in `sessionStorage`, and fetches HTML fragments with the usual
header. The gate gained one condition. The price is signing in again in each new tab.

The shell puts the path after `#` into a URL, so `#/../histories` reaches JSON, where users' text is not escaped. It
therefore shows only answers that carry the header `Switchback-Page`. The browser test tries that path.

## The grid

`blocks` gives 1,000 seals a page, so the grid would have taken 400 requests. But the analysis panel already holds what a cell needs.
One letter a cell makes the whole report 594 kB, or 69 kB compressed.

| Cells | Drawn as | One frame |
|---|---|---|
| 1 px and 3 px | One scaled bitmap | 1.2 ms and 1.0 ms |
| 9 px | A shape for each visible cell | 8.4 ms |
| 20 px | The same | 2.1 ms |

## The estimate over time

I expected this to be the costly part: `results` takes 0.41 s, and there are 24 looks. Measuring only the primary mean,
without its checks, the looks and the grid together add 0.27 s. A test holds every look equal to what `results` said with that many pairs.

## Flip spread without new traffic

Nodes do not report when they flip. A report would give the true first-to-last spread, but needs a new message, and state on
the shard's owner. Seals already count the measurements taken between arms, and that count over the request rate is a time.
It was checked on three servers, with flip callbacks that slept for a known time, at about 470 requests a second:

| Callback | 0 ms | 50 ms | 100 ms | 150 ms | 200 ms |
|---|---|---|---|---|---|
| The page | 2.15 ms | 49.5 ms | 101 ms | 155 ms | 205 ms |

It is a mean, so one slow node among a hundred barely moves it. The page says what it is.

## What the screenshots showed

The tests passed with each of these in place.

| Seen | Changed |
|---|---|
| At full size, 393 blocks with a missing node were single pixels, and could not be seen. | Rare states are drawn at least 4 px wide, with a halo. |
| The first interval was clamped to the chart's edge, so it seemed to barely reach zero when it went far past. | It is clipped, not clamped. |
| On a phone, the effects table scrolled its intervals out of sight. | Its rows stack. |
| "Raises hit by 0.039 (8.6%)" could be read as points. | It says "8.6% of control". |
| Zooming into a young experiment showed only blocks to come. | The first zoom goes to the present. |
| With a server dead, the fleet page counted "3 of 3" nodes connected, of five, and would have called every node connected. | It speaks only for the owners that answered, and names the other clusters at the top. |

## Saying only what is true

A review of the released page found fifteen faults, nine of which were false statements. They had three causes.

| Cause | Example | What replaced it |
|---|---|---|
| A refresh replaced the whole page, so it had to wait while someone was using it. | With a link focused, "3 of 3 servers" stood for as long as two were dead. | A refresh now changes only the nodes that differ, and never waits. Focus, selection, scrolling and open sections outlive it with no code for any of them. |
| The page and the commands each worked out states and sentences. | `status` named a cluster that had no node, and the page drew it as sealed. | The package `wording` has them once. The server sends concerns as data: a sentence, a command, and the experiments that they hold up. |
| The analysis knows seals and not the clock, so that its answer can be kept. | "Finished", beside "Keep it running". | Its next steps now speak of pairs to be sealed, which is true at any time. One function corrects the headline's advice before the start and after the end. |

The pause after a slow answer was 20 times its length, to spare the server. After a freeze that made ten minutes. Answers are kept until
a seal changes them, so the multiplier protected nothing, and it is gone.

The front page needs every experiment's verdict. Reading only what the announcer last wrote would lag `results` by up to 20 s, and
analyzing them all takes a minute at tenfold. So each verdict carries the seals that it is about. One that still matches is shown,
and any other is worked out in the background, while its row says so.

For the certificate warning, the options were to install the authority in the browser, which lets its key pose as any site, to serve plain
HTTP from the servers, which sends tokens in the clear, or to run a proxy on the reader's own machine. `switchback page` is the third.
It also moves to another server when one dies, which a browser cannot do.

| Seen in the new screenshots | Changed |
|---|---|
| A withheld result had an empty card where its estimate had been. | The card is left out. The settling curve stays, in grey, since its shape helps to find the cause. |
| Thirteen passed checks hid the one that was untested. | Passed checks are folded away. |
| Percentages had three significant digits, so "10%" stood above "10.1%". | They have one decimal from 1% to 100%. |
| The checks' sentences still said `4.07e-06`. | They use the headline's way of writing numbers. |

## A false "all is well", a second time

The next review found five more ways to be told that nothing needed attention. Sharing the sentences had not been enough, because
the page and `status` still gathered different facts. `status` asked only the servers, so that it would work without a quorum. The
page added seals and verdicts, and the list had a third rule of its own for what "needs someone".

| Option | Why, or why not |
|---|---|
| Add the missing cases to each of the three | That is how they came to differ. |
| Let `status` read the verdicts that were last announced | It costs nothing, but lags `results` by up to 20 s, so the two would disagree. |
| **One survey for both, which waits 1.5 s at most for seals and verdicts** | Chosen. A verdict that is not ready in time becomes a notice that says so. So "Nothing needs attention" is printed only when everything was looked at. |

The other faults had two causes. A report was believed whoever sent it: a server without a quorum hears from no node, so it
blamed them all, and offered a `mark` that would have made their data late. Only working servers now speak for nodes, and `mark`
is offered only for a node that has been cut off and silent for longer than a batch's interval. And each line described a wait, so
it ended when the wait did, though the cluster was still dead. A cluster is now judged by its liveliest app, marked or not.

A frozen etcd member went unseen because every check asked whether the server could reach *some* member. The survey asks each
member about itself, and `wait` asks each launcher about its own.

We first had `status` call an absent server down, and offer `up`, while the launchers waited for a quorum. An existing test
refused that, rightly: the launcher's own advice, `recover`, is the only one that helps when that server is gone for good.

| Seen in the screenshots | Changed |
|---|---|
| With intervals, a metric took four ragged lines on a phone, and the fifth metric left the first screen. | It takes three: name and standing, percent and interval, then the amounts in grey. |
| The notes on a breakdown were ten lines of grey above its table. | One sentence stays above. A warning is amber, and the rest goes below. |
| With their common parts cut, cluster names read "…0-…". | The last common word stays: "…west-0…". |
| Blocks that were set aside could have had a state of their own in the grid, which would hide that they were lost. | They are hatched over. |

## Firefox

Playwright normally drives its own patched Firefox, which it downloads from its own site. It can also drive an ordinary one through
WebDriver BiDi, so the tests use Debian's. Playwright 1.66 opens every page with a command that neither Firefox 153 nor 157 has,
and 1.64 does not, so it is held below 1.65. It can neither tap nor switch to the styles for print there, so those two tests run in
Chromium alone, as do the slow ones that are about the servers. Firefox showed no fault in the page. But its first
screenshot had a box for every letter, with all the tests passing: its sandbox could not read the unpacked fonts.
