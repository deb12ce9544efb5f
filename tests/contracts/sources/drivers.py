"""Every kind of source. A driver is a module with two names:

- `OPENS_SOURCES_IN`: the file of the product that opens its streams.
- `async read(story, servers, monkeypatch)`: runs the product's reader on the story's bytes, on virtual time,
  until `story.until_s`. Its streams come from `servers.sources(cluster)`.
"""

from tests.contracts.sources import central, otlp, scraped

DRIVERS = {"scraped": scraped, "collector": otlp, "sdk": otlp.direct, "central": central}
