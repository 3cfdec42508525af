// Records as JSON lines, the input of `write`. docs/writing.md has the fields.
#pragma once

#include <optional>

#include "freezeframe/catalog.h"
#include "freezeframe/token.h"

namespace freezeframe {

struct JsonRecord {
  struct Value {
    enum class Kind { number, boolean, text, null };

    std::string channel;
    Kind kind = Kind::number;
    std::string text;  // A number as it was written, so that no digit is lost unnoticed.
  };

  std::string sensor;
  std::optional<Instant> time;
  std::optional<std::uint32_t> session;
  std::optional<std::uint64_t> seq;
  std::uint32_t flags = 0;
  std::vector<Value> values;
  std::vector<Token> causes;

  // These describe the sensor, and count only on the record that registers it.
  std::vector<Tag> types;
  std::vector<Tag> units;
  std::vector<Tag> tags;
};

Result<JsonRecord> parse_json_record(std::string_view line);

// The sensor that this record would register.
Result<SensorSpec> spec_of(const JsonRecord& record);

// Appends the values in the order and the types of `channels`.
Result<> pack_values(const JsonRecord& record, const std::vector<Channel>& channels, Bytes& out);

}  // namespace freezeframe
