// Any bytes, as a tier's URL, a key, a manifest or an S3 server's answer, do no harm.
#include "base/check.h"
#include "base/object_store.h"
#include "runtime/object_stores/s3_answers.h"
#include "tier/branches.h"
#include "tier/cutter.h"

using namespace freezeframe;

namespace {

void read_as_text(const std::string& text) {
  if (const Result<StoreUrl> url = StoreUrl::parse(text))
    CHECK(StoreUrl::parse(url->text()).value().text() == url->text(), "a URL has one form");
  const tier::Home home;
  if (const auto file = tier::file_in(text, tier::FileKind::late))
    CHECK(
        tier::file_in(home.key_of(*file), tier::FileKind::late).value().rejected == file->rejected,
        "a key has its span");
  if (const auto piece = tier::piece_in(text))
    CHECK(tier::piece_in(key_of("", *piece)) == piece, "a key has its piece");
  if (const auto branch = tier::branch_in_label(text))
    CHECK(tier::branch_in_label(tier::label_of("", *branch)) == branch, "a label has its branch");
  std::ignore = tier::number_in(text);
  std::ignore = tier::life_in_mark(text);
}

void read_as_manifest(ByteSpan bytes) {
  Result<tier::Manifest> manifest = deserialize<tier::Manifest>(bytes);
  if (!manifest) return;
  manifest->put({NodeId{}, "host", tier::Need::everything()});
  manifest->add({});
  manifest->follow({}, GroupId{});
  manifest->narrow({NodeId{}}, manifest->term);
  std::ignore = tier::choose_cut({{GroupId{}, manifest->snapshots}}, false);
  manifest->keep_only_pins();
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  for (const char* start : {"", "s3://", "file:///"}) read_as_text(start + text);
  read_as_manifest({data, size});
  for (const std::string& xml :
       {text, fmt::format("<ListBucketResult>{}</ListBucketResult>", text)})
    std::ignore = runtime::parse_s3_listing(Bytes(xml.begin(), xml.end()));
  std::ignore = runtime::s3_error_in({404, {data, data + size}});
  return 0;
}
