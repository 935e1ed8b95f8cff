package org.gridmarket.scenario.importer;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A column's name as written, which may state a unit or a time zone: {@code Unit rate (p/kWh)}, {@code HourUTC}. */
record ColumnLabel(String text) {
    /** Splits at punctuation and at changes of letter case, but keeps an energy unit whole. */
    private static final Pattern WORD = Pattern.compile(
            "(?i:[kmg]wh)|[\\p{Sc}]|\\p{Lu}+?(?=[KMG]Wh|\\p{Lu}\\p{Ll}|\\P{L}|$)|\\p{L}\\p{Ll}*?(?=(?i:[kmg]wh)|\\P{Ll}|$)");

    /** What a conversion from camel case makes of kWh. */
    private static final Pattern SPLIT_UNIT = Pattern.compile("(?i)(?<!\\p{L})([kmg])[ _]wh");

    private static final Pattern OFFSET =
            Pattern.compile("(?:UTC|GMT) ?([-+]\\d{1,2}(?::?\\d\\d)?)", Pattern.CASE_INSENSITIVE);
    private static final Pattern REGION = Pattern.compile("[A-Z][a-z]+(?:/[A-Z][A-Za-z_-]+)+");

    /** An abbreviation stands for its region's clock, with daylight saving time. The first match applies. */
    private static final List<Map.Entry<Set<String>, String>> ZONES_BY_ABBREVIATIONS = List.of(
            Map.entry(Set.of("bst"), "Europe/London"),
            Map.entry(Set.of("wet", "west"), "WET"),
            Map.entry(Set.of("cet", "cest"), "CET"),
            Map.entry(Set.of("eet", "eest"), "EET"),
            Map.entry(Set.of("utc", "gmt"), "UTC"));

    private static final Map<String, Integer> EXPONENTS_BY_ENERGY_UNIT = Map.of("wh", 0, "kwh", 3, "mwh", 6, "gwh", 9);

    /** Returns the energy unit as a power of ten of 1 Wh. */
    Optional<Integer> findEnergyExponent() {
        return findWord(EXPONENTS_BY_ENERGY_UNIT.keySet()).map(EXPONENTS_BY_ENERGY_UNIT::get);
    }

    /** @throws DateTimeException if the label states an impossible offset */
    Optional<ZoneId> findZone() {
        Matcher offset = OFFSET.matcher(text);
        if (offset.find()) {
            return Optional.of(ZoneId.of(offset.group(1).replaceFirst("^([-+])(\\d:)", "$10$2")));
        }
        return REGION.matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(ZoneId.getAvailableZoneIds()::contains)
                .findFirst()
                .or(() -> ZONES_BY_ABBREVIATIONS.stream()
                        .filter(entry -> findWord(entry.getKey()).isPresent())
                        .map(Map.Entry::getValue)
                        .findFirst())
                .map(ZoneId::of);
    }

    /** Returns the label's first word that is one of the lower-case {@code candidates}. */
    Optional<String> findWord(Set<String> candidates) {
        return WORD.matcher(SPLIT_UNIT.matcher(text).replaceAll("$1Wh"))
                .results()
                .map(word -> word.group().toLowerCase(Locale.ROOT))
                .filter(candidates::contains)
                .findFirst();
    }
}
