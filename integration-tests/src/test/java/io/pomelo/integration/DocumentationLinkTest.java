package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;
import org.junit.jupiter.api.Test;

class DocumentationLinkTest {
  private static final Path PROJECT = Path.of("..").toAbsolutePath().normalize();

  @Test
  void everyRelativeLinkLeadsToAPackagedFileAndHeading() throws IOException {
    List<Path> packaged =
        Files.readAllLines(PROJECT.resolve("bin/lib/packaged-paths.txt")).stream()
            .map(PROJECT::resolve)
            .toList();
    Map<Path, Page> pages = new HashMap<>();
    for (Path root : packaged) {
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.filter(path -> path.toString().endsWith(".md")).toList()) {
          Page page = new Page();
          Parser.builder().build().parse(Files.readString(file)).accept(page);
          pages.put(file, page);
        }
      }
    }
    List<String> brokenLinks = new ArrayList<>();
    pages.forEach(
        (file, page) -> {
          for (String link : page.links) {
            String[] parts = link.split("#", 2);
            Path target = parts[0].isEmpty() ? file : file.resolveSibling(parts[0]).normalize();
            boolean isValid =
                parts.length == 2
                    ? pages.containsKey(target) && pages.get(target).anchors.contains(parts[1])
                    : Files.exists(target) && packaged.stream().anyMatch(target::startsWith);
            if (!isValid && !link.contains("://")) {
              brokenLinks.add(PROJECT.relativize(file) + " -> " + link);
            }
          }
        });

    assertThat(pages.get(PROJECT.resolve("README.md")).links).isNotEmpty();
    assertThat(brokenLinks).isEmpty();
  }

  private static final class Page extends AbstractVisitor {
    final IdGenerator ids = IdGenerator.builder().build();
    final Set<String> anchors = new HashSet<>();
    final List<String> links = new ArrayList<>();

    @Override
    public void visit(Heading heading) {
      anchors.add(ids.generateId(TextContentRenderer.builder().build().render(heading).strip()));
    }

    @Override
    public void visit(Link link) {
      links.add(link.getDestination());
    }

    @Override
    public void visit(Image image) {
      links.add(image.getDestination());
    }
  }
}
