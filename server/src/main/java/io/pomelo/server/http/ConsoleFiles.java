package io.pomelo.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the console's static files from the class path. */
final class ConsoleFiles {
  /** Allows a dot only before the extension, so no path leaves the console's directory. */
  private static final Pattern FILE_PATH = Pattern.compile("(?:/[a-z-]+){1,2}\\.(html|css|js|svg)");

  private ConsoleFiles() {}

  static FullHttpResponse readFile(String path) throws IOException {
    Matcher file = FILE_PATH.matcher(path.equals("/") ? "/index.html" : path);
    try (InputStream content =
        file.matches() ? ConsoleFiles.class.getResourceAsStream("console" + file.group()) : null) {
      if (content == null) {
        throw new HttpException(
            HttpResponseStatus.NOT_FOUND,
            "path '" + path + "' does not exist; see /, /metrics, /health, /healthz and /readyz");
      }
      return HttpResponses.createResponse(getContentType(file.group(1)), content.readAllBytes());
    }
  }

  private static String getContentType(String extension) {
    return switch (extension) {
      case "svg" -> "image/svg+xml";
      case "js" -> "text/javascript; charset=utf-8";
      default -> "text/" + extension + "; charset=utf-8";
    };
  }
}
