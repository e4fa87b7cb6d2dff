import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.util.Map;

/** Prints the prediction of a sparse model file for each line of JSON, or null for an invalid row. */
public class PrintPredictions {
    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
        var model = new SparseModel(new FileInputStream(arguments[0]));
        new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().forEach(line -> {
            try {
                System.out.println(model.predictRow(SparseModel.GSON.fromJson(line, Map.class)));
            } catch (IllegalArgumentException error) {
                System.out.println("null");
            }
        });
    }
}
