// Any program may set a sensor's tags. Whatever is there, no doubt is lost when another is added.
#include "client/doubt_tag.h"

#include "base/check.h"
#include "devices/config_mark.h"
#include "directory/names.h"

using namespace freezeframe;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::vector<Tag> tags{{std::string(doubt_tag), std::string(data, data + size)}};
  const std::vector<Tag> given = tags;
  if (const auto config = devices::ConfigTag::parse(given[0].value))
    CHECK(devices::ConfigTag::parse(config->text()) == config, "it is read as it is written");
  std::vector<DoubtedSpan> spans = doubted_spans(tags);
  spans.push_back({Instant(Duration(size)), Instant(Duration(2 * size))});
  add_doubt(tags, spans.back());
  CHECK(tags.size() == 1 && tags[0].value.size() <= directory::text_size_max, "it fits a tag");
  for (const DoubtedSpan& span : spans) CHECK(doubts_all_of(tags, span), "no doubt is lost");
  keep_doubts(tags, given);
  CHECK(tags.size() == 1 && tags[0].value.size() <= directory::text_size_max, "so do both");
  return 0;
}
