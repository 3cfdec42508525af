// Any bytes, as a bundle's head or a line of its catalogue or gaps, are read or get an error.
#include "base/check.h"
#include "export/bundle_format.h"
#include "formats/characters.h"

using namespace freezeframe;

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text = formats::as_text({data, size});
  const auto says_why = [](const auto& result) {
    return result || !result.error().message.empty();
  };
  const Result<bundle::Head> head = bundle::parse_head(text);
  CHECK(says_why(head) && says_why(bundle::parse_catalogue_line(text)) &&
            says_why(bundle::parse_gap_line(text)),
        "an error says why");
  if (!head) return 0;
  const std::string printed = bundle::print_head(*head);
  const Result<bundle::Head> again = bundle::parse_head(printed);
  CHECK(again && bundle::print_head(*again) == printed, "a head is read as it is written");
  return 0;
}
