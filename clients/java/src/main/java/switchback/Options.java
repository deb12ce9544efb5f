package switchback;

import java.nio.file.Path;
import java.util.Map;

/** What a {@link Node.Builder} has checked. {@code listener} may be null. */
record Options(String cluster, String name, Path relay, Map<String, String> labels, FlipListener listener) {}
