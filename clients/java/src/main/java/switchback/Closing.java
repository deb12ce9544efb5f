package switchback;

import java.io.Closeable;
import java.io.IOException;
import java.lang.System.Logger.Level;

/** Letting go of what holds no data. */
final class Closing {
    private Closing() {}

    static void quietly(Closeable resource) {
        try {
            resource.close();
        } catch (IOException error) {
            Node.logger().log(Level.DEBUG, "Could not close a file or a socket.", error);
        }
    }
}
