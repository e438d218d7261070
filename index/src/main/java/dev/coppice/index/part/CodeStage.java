package dev.coppice.index.part;

/**
 * The meaning of the codes of some of a part's features. Field {@code i} with code {@code c}
 * decodes to {@code steps[i] * (c - zeroCodes[i])}. With norm code {@code a} and error code {@code
 * b}, these features of a row have a squared norm of at least {@code minSquaredNorm + a * normStep}
 * (see {@link Codebook}) and lie within {@code b * errorStep} of their decoded values.
 *
 * @param maxCodeNorm at least the norm of any row's codes less the zero codes
 * @param meanError the mean distance from features to decoded features; not used in any bound
 */
public record CodeStage(
    CodeLayout layout,
    float[] steps,
    int[] zeroCodes,
    double minSquaredNorm,
    double errorStep,
    double maxCodeNorm,
    double meanError) {}
