package switchback;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Answers the relay's polls: how many requests are open. */
final class Reporter {
    private static final int MAX_PINS = 1024;
    private static final int IDLE_POLLS_KEPT = 3;

    private final Rows rows;
    private final Pins pins;
    private final List<Pin> inUse = new ArrayList<>();
    private volatile boolean hasFilter;

    Reporter(Rows rows, Pins pins) {
        this.rows = rows;
        this.pins = pins;
    }

    void noteFilter() {
        if (!hasFilter) {
            hasFilter = true;
        }
    }

    void writeNotes() {
        Pin latest = pins.takeNew(inUse);
        inUse.subList(0, Math.max(0, inUse.size() - MAX_PINS)).clear();
        boolean isMeasuring = rows.stats().recorded() > 0 || hasFilter;
        for (Iterator<Pin> each = inUse.iterator(); each.hasNext(); ) {
            Pin pin = each.next();
            long open = pin.open();
            if (open != pin.noted && isMeasuring) {
                long nowUs = rows.file().relayNowNs() / 1000;
                if (rows.writeEntries(Entries.note(nowUs, pin.stamps, open - pin.noted))) {
                    pin.noted = open;
                }
            }
            if (pin != latest && open == 0 && pin.noted == 0 && ++pin.idlePolls > IDLE_POLLS_KEPT) {
                each.remove();
            }
        }
    }
}
