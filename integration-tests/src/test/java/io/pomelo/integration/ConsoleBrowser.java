package io.pomelo.integration;

import io.pomelo.protocol.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.awaitility.Awaitility;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** A console in headless Chromium. Screenshots and load times go to target/console/NAME. */
final class ConsoleBrowser implements AutoCloseable {
  private final List<String> loadTimes = new ArrayList<>();
  private final Path outputDirectory;
  private final String origin;
  private final ChromeDriver driver;

  ConsoleBrowser(String name, String origin) throws IOException {
    this.origin = origin;
    outputDirectory = Files.createDirectories(Path.of("target", "console", name));
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Programs.findProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--window-size=1280,1000",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    // A secured cluster has an authority of its own.
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.findProgram("chromedriver").toFile())
                .build(),
            options);
  }

  @Override
  public void close() throws IOException {
    driver.quit();
    Files.write(outputDirectory.resolve("load-times.txt"), loadTimes);
  }

  Object executeScript(String script) {
    return driver.executeScript(script);
  }

  void setViewport(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  Object evaluateExport(String module, String call) {
    return driver.executeAsyncScript(
        "import('./%s').then(module => arguments[0](module.%s))".formatted(module, call));
  }

  /** Loads the page anew, with all of its files, and waits for its data. */
  void openPage(String page) throws IOException {
    driver.get("about:blank");
    driver.get(origin + "/#" + page);
    loadTimes.add(awaitContent() + " ms " + page);
    saveScreenshot(page);
  }

  /** Loads {@code page} until the texts of {@code selector} pass {@code assertion}. */
  void awaitPage(String page, String selector, Consumer<List<String>> assertion) {
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .untilAsserted(
            () -> {
              openPage(page);
              assertion.accept(readTexts(selector));
            });
  }

  void saveScreenshot(String name) throws IOException {
    Files.write(
        outputDirectory.resolve(name.replaceAll("\\W", "-") + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  void submitField(String name, String text) {
    driver.findElement(By.name(name)).sendKeys(text, Keys.ENTER);
    awaitContent();
  }

  /** Returns the milliseconds since the start of the navigation. */
  long awaitContent() {
    return (Long)
        driver.executeAsyncScript(
            """
            const checkContent = () => document.querySelector('[aria-busy=false]')
                ? arguments[0](Math.round(performance.now()))
                : requestAnimationFrame(checkContent);
            checkContent();
            """);
  }

  /** Reads all matches in one script, so that no refresh happens in between. */
  List<String> readTexts(String selector) {
    Object texts =
        driver.executeScript(
            "return Array.from(document.querySelectorAll(arguments[0]), element => element.innerText ?? '')",
            selector);
    return ((List<?>) texts)
        .stream().map(text -> text.toString().strip().replaceAll("\\s+", " ")).toList();
  }

  /** Returns the texts of the page, cards and cells that are narrower than their content. */
  List<?> listOverflowingTexts() {
    return (List<?>)
        driver.executeScript(
            """
            return Array.from(document.querySelectorAll('html, .card, td'))
              .filter(element => element.scrollWidth > element.clientWidth).map(element => element.innerText)
            """);
  }

  List<String> takeBrowserErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(entry -> entry.getMessage())
        .toList();
  }
}
