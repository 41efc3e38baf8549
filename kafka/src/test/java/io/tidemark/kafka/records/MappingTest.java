package io.tidemark.kafka.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.kafka.records.RecordReader.KeyFormat;
import io.tidemark.kafka.records.RecordReader.Tombstones;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MappingTest {
  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static RecordReader reader(String mapping) {
    return new RecordReader(null, null, new Mapping(json(mapping)), null);
  }

  private static void gives(String mapping, String value, String changes) {
    assertThat(reader(mapping).read(json("k"), json(value)).changes())
        .isEqualTo(Parsed.of(json(changes)).changes());
  }

  @Test
  void conditionsCompareNumbersByValue() {
    String mapping = "{'when': {'n': 0.0}, 'op': 'delete', 'key': 'k'}";
    gives(mapping, "{'n': 0}", "{'op': 'delete', 'key': 'k'}");
    for (String other : List.of("0.01", "'00'", "false", "null")) {
      gives(mapping, "{'n': " + other + "}", "[]");
    }
  }

  @Test
  void listsStandBesideOtherFields() {
    String mapping =
        "{'op': 'put', 'key': 'k', 'tags': {'age': '${age}', 'seg:${ids:each}': '', 'v': '${v:floats}'}}";
    gives(
        mapping,
        "{'age': 3, 'ids': [7, 'auto', 7], 'v': [0.1, -0.0, 2, 5.0E-4]}",
        "{'op': 'put', 'key': 'k', 'tags': {'age': 3, 'seg:7': '', 'seg:auto': '', 'v': {'base64': 'zczMPQAAAAAAAABAbxIDOg=='}}}");
    for (String none : List.of("[]", "null")) {
      gives(
          mapping,
          "{'age': 3, 'ids': %s, 'v': %s}".formatted(none, none),
          "{'op': 'put', 'key': 'k', 'tags': {'age': 3}}");
    }
    for (String bad : List.of("[1, null]", "[1e99]", "['x']", "3")) {
      assertThatThrownBy(() -> gives(mapping, "{'age': 3, 'ids': [], 'v': " + bad + "}", "[]"))
          .hasMessageMatching("(the list )?v .*");
    }
    assertThatThrownBy(() -> reader("{'op': 'delete', 'key': '${ids:each}'}"))
        .hasMessageContaining("in a tag's name");
  }

  @Test
  void aListOfIdsIsASetThatMayBeEmpty() {
    String rule = "{'op': '%s', 'key': 'k', 'tags': {'seg:${ids:each}': ''}, %s}";
    String count = "{'op': 'increment', 'key': 'k', 'name': 'n', 'by': 1}";
    for (String lifetime : List.of("'ttl': '1h'", "'expires': 4000000000")) {
      String sets = "[" + rule.formatted("set_tags", lifetime) + ", " + count + "]";
      for (String none : List.of("{'ids': []}", "{'ids': null}", "{'ids': [null]}")) {
        gives(sets, none, count);
        gives(rule.formatted("put", lifetime), none, "{'op': 'put', 'key': 'k', 'tags': {}}");
      }
      gives(
          rule.formatted("put", lifetime),
          "{'ids': [7, null, 7]}",
          "{'op': 'put', 'key': 'k', 'tags': {'seg:7': ''}, %s}".formatted(lifetime));
    }
    gives(
        "{'op': 'remove_tags', 'key': 'k', 'names': '${ids}'}",
        "{'ids': ['a', null, 'a']}",
        "{'op': 'remove_tags', 'key': 'k', 'names': ['a']}");
  }

  @Test
  void aTombstoneThatNoRuleIsForDeletesNothing() {
    var mapping =
        new Mapping(json("{'when': {'@key.kind': 'user'}, 'op': 'delete', 'key': 'u-${@key.id}'}"));
    var reader = new RecordReader(null, KeyFormat.JSON, mapping, Tombstones.DELETE);
    assertThat(reader.read(json("{'kind': 'device', 'id': 7}"), null))
        .isEqualTo(new Parsed(List.of(), List.of(RecordReader.NO_RULE)));
    assertThat(reader.read(json("{'kind': 'user', 'id': 7}"), null).changes())
        .containsExactly(Change.delete("u-7"));
  }

  @Test
  void aMappedTombstoneIsNotReplayedWithoutAMapping() {
    byte[] copy =
        reader("{'op': 'delete', 'key': 'u-${@key}'}").withKeys(json("17"), json("17"), null);
    var plain = new RecordReader(null, null, null, Tombstones.DELETE);
    assertThatThrownBy(() -> plain.readCopy(copy, null)).hasMessageContaining("--mapping");
    assertThat(plain.readCopy(json("17"), null).changes()).containsExactly(Change.delete("17"));
  }

  @Test
  void textAndNumbersKeepTheirSpelling() {
    gives(
        "{'op': 'set_tags', 'key': 'user-${user.id}', 'tags': {'$$${names.1}': '${price}', 'k': '${@key}$'}}",
        "{'user': {'id': 18446744073709551615}, 'names': ['a', '${b} é'], 'price': 1.10}",
        "{'op': 'set_tags', 'key': 'user-18446744073709551615', 'tags': {'$${b} é': '1.10', 'k': 'k$'}}");
  }

  @Test
  void aFieldThatStandsAloneKeepsItsType() {
    gives(
        "{'op': 'put', 'key': '${id}', 'tags': '${all}'}",
        "{'id': {'base64': '/w=='}, 'all': {'a': 1}}",
        "{'op': 'put', 'key': {'base64': '/w=='}, 'tags': {'a': '1'}}");
  }

  @Test
  void aNullIsLeftOutOfAFieldThatGivesAllTags() {
    gives(
        "{'op': 'put', 'key': 'k', 'tags': '${attributes}'}",
        "{'attributes': {'a': 1.10, 'b': null}}",
        "{'op': 'put', 'key': 'k', 'tags': {'a': '1.10'}}");
  }

  @Test
  void theCopyOfATombstoneNamesItsRowAndCanBeReplayed() {
    String mapping = "{'op': 'delete', 'key': 'u-${@key}'}";
    byte[] copy = reader(mapping).withKeys(json("17"), json("17"), null);
    assertThat(copy).asString(UTF_8).contains("\"u-17\"");
    var deleting = new RecordReader(null, null, new Mapping(json(mapping)), Tombstones.DELETE);
    assertThat(deleting.readCopy(copy, null).changes().getFirst().key()).isEqualTo(json("u-17"));
  }

  @Test
  void aNullTagIsLeftOutUnlessItHasADefault() {
    gives(
        "{'op': 'put', 'key': 'k', 'tags': {'a': '${geo.city}', 'b': '${geo:-none}', 'c': '${absent:-}'}}",
        "{'geo': null}",
        "{'op': 'put', 'key': 'k', 'tags': {'b': 'none', 'c': ''}}");
  }

  @Test
  void conditionsChooseRulesAndItems() {
    String mapping =
        "[{'when': {'kind': ['a', 7], '@item.on': true}, 'each': 'ads', 'op': 'increment', 'key': 'k', 'name': '${@item.id}', 'by': 1},"
            + "{'when': {'kind': null}, 'op': 'delete', 'key': 'k'}]";
    gives(
        mapping,
        "{'kind': 7, 'ads': [{'id': 'x', 'on': true}, {'id': 'y', 'on': false}]}",
        "{'op': 'increment', 'key': 'k', 'name': 'x', 'by': 1}");
    gives(mapping, "{'kind': null}", "{'op': 'delete', 'key': 'k'}");
    assertThat(reader(mapping).read(null, json("{'kind': 'b'}")))
        .isEqualTo(new Parsed(List.of(), List.of(RecordReader.NO_RULE)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'op': 'delete', 'key': '${idd}'} | no field idd",
        "{'op': 'delete', 'key': 'u-${id}'} | is null",
        "{'op': 'delete', 'key': 'k', 'when': {'knd': 1}} | no field knd",
        "{'op': 'delete', 'key': 'k', 'whn': {'id': 1}} | no change has: whn",
        "{'op': 'delete', 'key': 'k', 'each': 'n'} | n is not a list",
        "{'op': 'put', 'key': 'k', 'tags': {'1': 'a', '${n}': 'b'}} | a name twice",
        "{'op': 'delete', 'key': '${id'} | not closed",
        "{'op': 'delete', 'key': '${}'} | not the name",
        "[] | a list of rules",
        "[1] | a list of rules"
      })
  void aMistakeIsNamed(String mapping, String message) {
    assertThatThrownBy(() -> reader(mapping).read(null, json("{'id': null, 'n': 1}")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  @Test
  void aTombstoneDeletesTheRowThatTheRulesWrite() {
    var mapping = new Mapping(json("{'op': 'put', 'key': 'user-${@key.id}', 'tags': '${@value}'}"));
    assertThat(
            new RecordReader(null, KeyFormat.JSON, mapping, Tombstones.DELETE)
                .read(json("{'id': 7}"), null)
                .changes())
        .containsExactly(Change.delete("user-7"));
    var byValue = new Mapping(json("{'op': 'put', 'key': '${id}', 'tags': {}}"));
    assertThatThrownBy(() -> new RecordReader(null, null, byValue, Tombstones.DELETE))
        .hasMessageContaining("made from ${@key}");
  }

  @Test
  void aFileMayHaveAByteOrderMarkAndWindowsLineEnds() {
    gives(
        "\uFEFF{'op': 'delete',\r\n'key': '${id}'}\r\n",
        "{'id': 1}",
        "{'op': 'delete', 'key': '1'}");
  }

  @Test
  void aNumberLosesItsExponent() {
    String mapping = "{'op': 'put', 'key': 'k', 'tags': '${t}'}";
    gives(
        mapping,
        "{'t': {'a': 5.0E-4, 'b': -1.2e+07, 'c': '1e3'}, 'unread': 1e999999999}",
        "{'op': 'put', 'key': 'k', 'tags': {'a': '0.0005', 'b': '-12000000', 'c': '1e3'}}");
    assertThatThrownBy(() -> reader(mapping).read(null, json("{'t': {'a': 1e999999999}}")))
        .hasMessageContaining("too long");
  }

  @Test
  void anItemMayHaveAnUnreadableFieldThatNoRuleReads() {
    gives(
        "{'each': 'ads', 'op': 'delete', 'key': '${@item.id}'}",
        "{'ads': [{'id': 'a', 'n': 1e9999}]}",
        "{'op': 'delete', 'key': 'a'}");
  }

  @Test
  void aMappedRecordThatLooksLikeAChangeIsNotReplayedWithoutAMapping() {
    byte[] value = json("{'op': 'delete', 'key': 'c1'}");
    RecordReader mapped = reader("{'op': 'delete', 'key': 'eu:${key}'}");
    for (byte[] copy :
        List.of(mapped.withKeys(value, null, value), mapped.withUnknownKeys(value))) {
      assertThatThrownBy(() -> new RecordReader(null, null, null, null).readCopy(null, copy))
          .hasMessageContaining("--mapping");
      assertThat(mapped.readCopy(null, copy).changes()).containsExactly(Change.delete("eu:c1"));
    }
  }

  @Test
  void withNoMappingAnUnreadableFieldCountsUnlessItIsPassedOver() {
    var reader = new RecordReader(bytes -> bytes, null, null, null);
    String change = "{'op': 'put', 'key': 'k', 'tags': %s, 'more': %s}";
    var unreadable = Unreadable.node("no type");
    assertThatThrownBy(() -> reader.read(null, json(change.formatted(unreadable, 1))))
        .hasMessageContaining("tags cannot be read");
    assertThat(reader.read(null, json(change.formatted("{}", unreadable))).changes()).hasSize(1);
  }
}
