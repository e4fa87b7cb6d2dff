import java.io.FileInputStream;

/** Prints the weight of every feature of a sparse model file, and of the first feature beyond it. */
public class PrintWeights {
    public static void main(String[] arguments) throws Exception {
        var model = new SparseModel(new FileInputStream(arguments[0]));
        for (long feature = 0; feature <= model.featureCount; feature++) System.out.println(model.getWeight(feature));
    }
}
