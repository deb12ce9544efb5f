/** Switchback's client for a relay. Only {@link switchback.HttpFilter} needs more than {@code java.base}. */
module switchback {
    requires static transitive jdk.httpserver;

    exports switchback;
}
