import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Hands one transfer to `weir outbox`, and waits until it is in the log.
 *
 * <pre>java Pay.java http://127.0.0.1:8400 outbox/token sale-1042 2027-01-31T09:30:00Z '{"from": "ann", "to": "shop-17", "cents": 1250}'</pre>
 *
 * The time is that at which the sale was created, in whole milliseconds. Running it again with
 * the same reference and time, even at another outbox, never makes a second transfer.
 * It goes by the status code alone, so it needs no JSON library.
 */
public class Pay {
    public static void main(String[] args) throws IOException, InterruptedException {
        if (args.length != 5) {
            System.err.println("usage: java Pay.java ADDRESS TOKEN_FILE REFERENCE CREATED PAYLOAD");
            System.exit(2);
        }
        // The JVM decodes arguments by the locale, and puts U+FFFD for what it cannot, as under cron.
        String encoding = System.getProperty("sun.jnu.encoding");
        if (!(args[2] + args[4]).chars().allMatch(c -> c < 128 || c != 0xFFFD && "UTF-8".equals(encoding))) {
            System.err.println("the reference or the payload was not read as UTF-8; run this with LC_ALL=C.UTF-8");
            System.exit(2);
        }
        Path tokenFile = Path.of(args[1]);
        Files.readString(tokenFile); // a wrong path fails now, and is not tried for ever
        // URLEncoder is for forms, where a space is a plus sign. In a path it is %20.
        String reference = URLEncoder.encode(args[2], UTF_8).replace("+", "%20");
        HttpRequest.Builder put = HttpRequest.newBuilder(URI.create(args[0] + "/v1/outbox/" + reference + "?wait=30s"))
                .header("Weir-Created", args[3])
                .timeout(Duration.ofSeconds(40))
                .PUT(HttpRequest.BodyPublishers.ofString(args[4], UTF_8));

        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        for (boolean repeated = false; ; repeated = true) {
            try {
                put.setHeader("Authorization", "Bearer " + Files.readString(tokenFile).strip()); // which may have changed
                HttpResponse<String> answer = http.send(put.build(), HttpResponse.BodyHandlers.ofString(UTF_8));
                switch (answer.statusCode()) {
                    case 200 -> {
                        System.out.print("committed: " + answer.body());
                        return;
                    }
                    case 202 -> System.err.println("safe in the outbox, and still waiting");
                    default -> {
                        // A 401 says nothing of an earlier try, which may have been stored.
                        if (answer.statusCode() / 100 == 4 && !(answer.statusCode() == 401 && repeated)) {
                            System.err.print(answer.body());
                            System.exit(1);
                        }
                        System.err.println("will try again after status " + answer.statusCode()); // which may be a load balancer's
                    }
                }
            } catch (IOException error) {
                System.err.println("will try again: " + error);
            }
            Thread.sleep(1000);
        }
    }
}
