/**
 * Takes a Java service into Switchback's experiments, through the relay on its machine.
 *
 * <pre>{@code
 * Node node = Node.connect("web-01"); // once in each process
 *
 * Request request = node.begin();
 * if (request.arm("eviction").equals("treatment")) { ... }
 * request.set("latency_ms", 12.5).set("hit", true).record();
 * }</pre>
 *
 * <p>With no relay, or a stalled one, requests run control and are excluded. It needs little-endian Linux.
 */
package switchback;
