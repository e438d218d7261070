package dev.coppice.index.part;

/**
 * The meaning of a part's codes. Feature {@code i} with code {@code c} decodes to {@code steps[i] *
 * (c - zeroCodes[i])}. With norm code {@code a} and error code {@code b}, a row's features have a
 * squared norm of at least {@code minSquaredNorm + a * normStep} and lie within {@code b *
 * errorStep} of the decoded features.
 *
 * @param maxDecodedNorm at least the norm of any row's decoded features
 * @param maxCodeNorm at least the norm of any row's codes less the zero codes
 * @param meanError the mean distance from features to decoded features; not used in any bound
 */
public record Codebook(
    CodeLayout layout,
    float[] steps,
    int[] zeroCodes,
    double minSquaredNorm,
    double normStep,
    double errorStep,
    double maxDecodedNorm,
    double maxCodeNorm,
    double meanError) {}
