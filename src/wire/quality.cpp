#include "wire/quality.h"

#include <algorithm>
#include <map>

namespace freezeframe {
namespace {

using Word = OwnQuality::Word;

// A name that a data set repeats is stored as "Amp (2)", and its word as "Amp.q (2)".
struct Name {
  explicit Name(std::string_view whole)
      : path(whole.ends_with(')') ? whole.substr(0, whole.rfind(" (")) : whole),
        repeat(whole.substr(path.size())) {}
  auto operator<=>(const Name&) const = default;

  bool is_numbered(std::string_view stem) const {
    return path.size() > stem.size() && path.starts_with(stem) &&
           path.find_first_not_of("0123456789", stem.size()) == std::string_view::npos;
  }

  std::string_view path;
  std::string_view repeat;
};

class Words {
 public:
  explicit Words(const Schema& schema) : schema_(schema) {
    std::uint32_t offset = 0;
    for (std::uint32_t place = 0; place < schema.layout.size();
         offset += schema.layout[place++].size) {
      if (!is_word(place)) continue;
      if (Name name = name_at(place); name.path.ends_with(".q")) {
        name.path.remove_suffix(2);
        by_object_.emplace(name, Word{place, offset});
      } else {
        by_place_.emplace(place, Word{place, offset});
      }
    }
  }

  bool empty() const { return by_object_.empty() && by_place_.empty(); }

  Quality of(std::uint32_t place) const {
    if (is_word(place)) return OwnQuality{.is_word = true};
    return by_place_.empty() ? by_name(name_at(place)) : by_position(place);
  }

 private:
  Name name_at(std::uint32_t place) const {
    return Name(schema_.stored_names.empty() ? schema_.channels[place].name
                                             : schema_.stored_names[place]);
  }

  bool is_word(std::uint32_t place) const {
    return schema_.layout[place].type == ChannelType::uint16 &&
           (name_at(place).path.ends_with(".q") || name_at(place).is_numbered("quality"));
  }

  // That of "Pos.stVal" is "Pos.q".
  Quality by_name(Name name) const {
    for (;; name.path = name.path.substr(0, name.path.rfind('.'))) {
      if (const auto found = by_object_.find(name); found != by_object_.end())
        return OwnQuality{found->second};
      if (name.path.find('.') == std::string_view::npos) return OwnQuality();
    }
  }

  // Without SCL, a GOOSE's word follows its value, unless the data set starts with a word. Values
  // that lie further from a word may or may not belong to it.
  Quality by_position(std::uint32_t place) const {
    if (name_at(place).path == "stNum") return OwnQuality();
    const bool words_lead = by_place_.contains(0);
    const auto found = by_place_.find(words_lead ? place - 1 : place + 1);
    if (found == by_place_.end() || (!words_lead && may_lead_after_a_time())) return std::nullopt;
    return OwnQuality{found->second};
  }

  // A time is stored as any integer is.
  bool may_lead_after_a_time() const {
    const Layout& layout = schema_.layout;
    const std::size_t past_all = by_place_.rbegin()->first + 1;
    return layout[by_place_.begin()->first - 1].type == ChannelType::int64 &&
           past_all < layout.size() && layout[past_all].type != ChannelType::int64;
  }

  const Schema& schema_;
  std::map<Name, Word> by_object_;
  std::map<std::uint32_t, Word> by_place_;
};

}  // namespace

std::vector<Quality> qualities_of(const Schema& schema) {
  std::vector<Quality> qualities(schema.channels.size());
  const Words words(schema);
  for (std::uint32_t place = 0; place < qualities.size() && !words.empty(); ++place)
    qualities[place] = words.of(place);
  return qualities;
}

}  // namespace freezeframe
