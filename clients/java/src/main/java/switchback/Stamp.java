package switchback;

/**
 * What a request got in one running experiment.
 *
 * @param experiment its name
 * @param version the version of its file
 * @param block the block in which the request began
 * @param arm 0 is control
 * @param status 0 is confirmed, and any other excludes the measurement
 */
public record Stamp(String experiment, long version, long block, int arm, int status) {}
