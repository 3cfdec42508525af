// Which values of a record with `bad_data` are still good. Sampled Values and GOOSE give each value
// a quality word, so a merging unit with no voltage transformer still has good currents.
#pragma once

#include "base/bytes.h"
#include "freezeframe/catalog.h"

namespace freezeframe {

// A quality word is as Sampled Values have it. Tools disagree on which validity means "invalid", so
// any but "good" is bad; and so is a value that is marked as a test.
constexpr bool is_bad_quality(std::uint32_t word) { return (word & 0x0803) != 0; }

// Whether the record may be bad only for some of its quality words, whose bits its device's word
// repeats. That word's upper two bits together mark a publisher that has fallen silent.
constexpr bool is_partly_bad(std::uint32_t flags) {
  constexpr std::uint32_t silence = 0xC000;
  const std::uint32_t word = flags >> flag::device_shift;
  return (flags & flag::bad_data) != 0 && is_bad_quality(word) && (word & silence) != silence;
}

// How a channel is judged, in a sensor that has quality words.
struct OwnQuality {
  struct Word {
    std::uint32_t channel = 0;  // Its place in the layout,
    std::uint32_t offset = 0;   // and in a record's values.
    bool operator==(const Word&) const = default;
  };

  std::optional<Word> word;  // With none, no other channel's word bears on it.
  bool is_word = false;
  bool operator==(const OwnQuality&) const = default;
};

// With none, the channel is bad whenever its record is.
using Quality = std::optional<OwnQuality>;

// One for each channel. The schema must have all of its sensor's channels.
std::vector<Quality> qualities_of(const Schema& schema);

inline bool is_good(const Quality& quality, std::uint32_t flags, ByteSpan values) {
  if ((flags & flag::bad_data) == 0) return true;
  if (!quality || !is_partly_bad(flags)) return false;
  if (!quality->word) return true;
  const std::size_t offset = quality->word->offset;
  return offset + sizeof(std::uint16_t) <= values.size() &&
         !is_bad_quality(load<std::uint16_t>(values.data() + offset));
}

}  // namespace freezeframe
