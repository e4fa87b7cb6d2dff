import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Keeps a model's newest certified version in memory, through the HTTP API of docs/http.md. It needs Java 17, Gson and lz4-java.
 * Usage: java ModelFollower URL[,URL...] MODEL, then one row per line on standard input, as a JSON object.
 */
public final class ModelFollower implements AutoCloseable {
    /** After a restore of the cluster, a number can recur with another commit time. */
    record Version(long version, double committed_at) {}
    static final int DOWNLOAD_TIMEOUT_MILLISECONDS = 60_000, POLL_TIMEOUT_MILLISECONDS = 5_000, CONNECT_TIMEOUT_MILLISECONDS = 2_000;

    private final List<String> urls;
    private final String name;
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor();
    private Version loadedVersion;
    private volatile SparseModel model;

    /** Throws if no coordinator supplies a version. Later failures keep the current model. */
    public ModelFollower(List<String> urls, String name) throws IOException {
        this.urls = new ArrayList<>(urls);
        this.name = name;
        refreshModel();
        poller.scheduleWithFixedDelay(() -> {
            try {
                refreshModel();
            } catch (IOException | OutOfMemoryError error) {
                System.err.println("keeping version " + model.getVersion() + ": " + error);
            }
        }, 1, 1, TimeUnit.SECONDS);
    }

    /** Thread-safe. Keep the result to score several rows with one version. */
    public SparseModel getModel() { return model; }

    @Override
    public void close() { poller.shutdownNow(); }

    private void refreshModel() throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                loadNewVersion(urls.get(0) + "/v1/models/" + name + "/versions/");
                return;
            } catch (IOException | RuntimeException error) {
                Collections.rotate(urls, -1);
                if (attempt == urls.size()) throw new IOException(error);
            }
        }
    }

    private void loadNewVersion(String versionsUrl) throws IOException {
        Version version;
        try (InputStream stream = openUrl(versionsUrl + "certified", POLL_TIMEOUT_MILLISECONDS)) {
            version = SparseModel.GSON.fromJson(new String(stream.readAllBytes(), UTF_8), Version.class);
        }
        if (version.equals(loadedVersion)) return;
        if (model != null && version.version < model.getVersion()) throw new IOException("the cluster has the older version " + version.version);
        try (InputStream stream = openUrl(versionsUrl + version.version + "/weights?format=sparse", DOWNLOAD_TIMEOUT_MILLISECONDS)) {
            model = new SparseModel(stream);
        }
        loadedVersion = version;
    }

    /** Unlike HttpClient, URLConnection also times out within a response's body. It follows the redirect to a server. */
    private static InputStream openUrl(String url, int timeoutMilliseconds) throws IOException {
        URLConnection connection = URI.create(url).toURL().openConnection();
        connection.setConnectTimeout(CONNECT_TIMEOUT_MILLISECONDS);
        connection.setReadTimeout(timeoutMilliseconds);
        return connection.getInputStream();
    }

    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws IOException {
        try (var follower = new ModelFollower(List.of(arguments[0].split(",")), arguments[1])) {
            new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().forEach(line -> {
                SparseModel model = follower.getModel();
                double prediction = model.predictRow(SparseModel.GSON.fromJson(line, Map.class));
                System.out.println(SparseModel.GSON.toJson(Map.of("version", model.getVersion(), "prediction", prediction)));
            });
        }
    }
}
