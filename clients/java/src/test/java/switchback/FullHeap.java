package switchback;

import java.util.Map;

/** Records a request while the heap is full, and prints the counts. No other thread runs. */
final class FullHeap {
    private static Object[] filler;

    public static void main(String[] arguments) {
        Rows rows = new Rows(() -> {});
        Request request = new Request(new Pins(rows, "", Map.of()), true).set("n", 1);
        new Request(new Pins(new Rows(() -> {}), "", Map.of()), true).set("n", 0).record(); // This loads the classes.
        try {
            while (true) {
                filler = new Object[] {filler, new byte[1000]};
            }
        } catch (OutOfMemoryError full) {
            request.record();
        }
        filler = null;
        System.out.println(rows.stats());
    }
}
