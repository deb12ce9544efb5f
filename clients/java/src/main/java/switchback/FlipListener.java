package switchback;

/**
 * Applies an arm's settings to this process, and to nothing that outlives it.
 *
 * <p>It gets every experiment of the cluster, one call at a time. It gets control when the arm cannot be confirmed,
 * when the experiment ends, and when the node closes.
 */
@FunctionalInterface
public interface FlipListener {
    /**
     * Returns once the settings hold. Until then, requests are excluded.
     *
     * @param experiment its name
     * @param arm the arm's name
     * @param settings the arm's settings
     * @throws Exception to have the call retried
     */
    void onFlip(String experiment, String arm, Settings settings) throws Exception;
}
