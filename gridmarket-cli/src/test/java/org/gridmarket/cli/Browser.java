package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Its actions take CSS selectors, and wait until the page has the element. */
record Browser(ChromeDriver driver) implements AutoCloseable {
    static Browser startOrSkipTest() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--window-size=1600,1200",
                        "--disable-gpu",
                        "--disable-dev-shm-usage",
                        "--disable-quic",
                        "--disable-background-networking",
                        "--disable-component-update");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        ChromeDriverService service = new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build();
        return new Browser(new ChromeDriver(service, options));
    }

    static void retryUntilPassing(ThrowingRunnable action) {
        await().atMost(Duration.ofSeconds(60))
                .pollDelay(Duration.ZERO)
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .untilAsserted(action);
    }

    void openUrl(String url) {
        driver.get("about:blank");
        driver.get(url);
    }

    void clickElement(String selector) {
        retryUntilPassing(() -> driver.findElement(By.cssSelector(selector)).click());
    }

    /** Follows a link in a ranked list, whose rows can change between the search for the element and the click. */
    void followLink(String listSelector, String href) {
        retryUntilPassing(() -> {
            driver.findElement(By.cssSelector(listSelector + " a[href='" + href + "']"))
                    .click();
            assertThat(driver.getCurrentUrl()).endsWith(href);
        });
    }

    void enterText(String selector, CharSequence... keys) {
        retryUntilPassing(() -> {
            WebElement input = driver.findElement(By.cssSelector(selector));
            input.clear();
            input.sendKeys(keys);
        });
    }

    void waitForText(String selector, String... expectedParts) {
        retryUntilPassing(() ->
                assertThat(String.join("\n", listTexts(selector))).as(selector).contains(expectedParts));
    }

    /** Returns the text of each visible match, with white space collapsed. */
    List<String> listTexts(String selector) {
        return driver.findElements(By.cssSelector(selector)).stream()
                .filter(WebElement::isDisplayed)
                .map(element -> element.getText().replaceAll("\\s+", " "))
                .toList();
    }

    /** Returns the exceptions, policy violations and failed requests since the previous call. */
    List<String> drainConsole() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static File findProgram(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElseGet(() -> abort(name + " is not on PATH"));
    }
}
