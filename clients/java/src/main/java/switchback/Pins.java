package switchback;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Follows a file's table, and gives each request the pin of its moment. */
final class Pins {
    /** The span of a table in which requests are beginning. {@code start} has the node's labels. */
    private record View(ClientFile file, long number, Table table, long untilNs, Variant start) {}

    static final int HEADER_WORDS = 1 + ClientFile.TABLE_NUMBER / Long.BYTES;

    final Baggage baggage;
    private final Rows rows;
    private final Map<String, String> labels;
    private final Variant unstamped;
    private final List<Pin> untaken = new ArrayList<>();
    private volatile ClientFile followed;
    private volatile View view;

    Pins(Rows rows, String cluster, Map<String, String> labels) {
        baggage = new Baggage(cluster);
        this.rows = rows;
        this.labels = labels;
        unstamped = newStart(null, new Table.Span(0, List.of(), List.of(), new byte[0]));
        view = new View(null, 0, Table.EMPTY, 0, unstamped);
    }

    /** With null, requests run control. */
    void follow(ClientFile file) {
        followed = file;
    }

    Variant at(long ownNs) {
        return at(ownNs, new long[HEADER_WORDS]);
    }

    /** What a request gets that begins at this time on the process's clock. It writes over {@code header}. */
    Variant at(long ownNs, long[] header) {
        ClientFile file = followed;
        if (file == null) {
            return unstamped;
        }
        file.load(0, header);
        long nowNs = ownNs + header[ClientFile.LEAD_NS / Long.BYTES];
        if (nowNs >= header[ClientFile.TRUSTED_UNTIL_NS / Long.BYTES]) {
            return unstamped;
        }
        View last = view;
        long number = header[ClientFile.TABLE_NUMBER / Long.BYTES];
        boolean holds = last.file == file && last.number == number && nowNs < last.untilNs;
        return holds ? last.start : moveOn(file);
    }

    boolean isReady() {
        final int expired = 1;
        final int applying = 4;
        final int applyFailed = 5;
        Variant start = at(System.nanoTime());
        for (Stamp stamp : start.pin.stamps) {
            if (stamp.status() == expired || stamp.status() == applying || stamp.status() == applyFailed) {
                return false;
            }
        }
        return start != unstamped;
    }

    /** Adds the pins that are new since the last call, and returns the latest. */
    synchronized Pin takeNew(List<Pin> into) {
        into.addAll(untaken);
        untaken.clear();
        return view.start.pin;
    }

    /** It reads the clock again, so that a request that was held up cannot bring back an earlier span. */
    private synchronized Variant moveOn(ClientFile file) {
        long number = view.file == file ? view.number : 0;
        Table table = view.file == file ? view.table : Table.EMPTY;
        for (long posted; (posted = file.load(ClientFile.TABLE_NUMBER)) != number; number = posted) {
            table = file.table(posted);
            baggage.noteKeys(table, file.load(ClientFile.LEAD_NS));
        }
        Table.Span span = table.at(file.relayNowNs());
        Variant start = span == null ? unstamped : view.start;
        if (span != null && (start == unstamped || !start.pin.isFor(file, span))) {
            start = newStart(file, span);
            untaken.add(start.pin);
        }
        view = new View(file, number, table, span == null ? Long.MAX_VALUE : span.untilNs(), start);
        return start;
    }

    private Variant newStart(ClientFile file, Table.Span span) {
        Variant start = new Pin(rows, file, span).variant(span.stamps(), List.of());
        for (Map.Entry<String, String> label : labels.entrySet()) {
            start = start.with(label.getKey(), label.getValue());
        }
        return start;
    }
}
