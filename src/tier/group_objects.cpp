#include "tier/group_objects.h"

namespace freezeframe::tier {

using namespace storage;

namespace {

template <class T>
Result<T> unwrapped(ByteSpan bytes) {
  return deserialize<T>(TRY(unwrap(bytes)));
}

}  // namespace

GroupObjects::GroupObjects(const std::shared_ptr<ObjectStore>& store, const Home& home,
                           const std::vector<TierSettings::Source>& sources)
    : store(store), home(home), manifests(store, home.manifests()) {
  for (const auto& [life, group, pin] : sources) sources_.push_back({{life, group}, pin});
}

Result<std::optional<GroupObjects::Found>> GroupObjects::find(const FileRef& file,
                                                              Witness least) const {
  std::vector<std::string> keys{home.key_of(file)};
  for (const Source& source : sources_) {
    if (source.pinned.covers(file)) keys.push_back(source.home.key_of(file));
  }
  for (const std::string& key : keys) {
    for (const Witness witness : {Witness::another_host, Witness::another_node}) {
      if (witness < least) break;
      const Result<Bytes> receipt = store->get(receipt_of(key, witness), {});
      if (receipt) return Found{key, unwrapped<Receipt>(*receipt)};
      if (receipt.error().code != ErrorCode::not_found) return fail(receipt.error());
    }
  }
  return std::nullopt;
}

// Its uploader may have let a child expire that this replica still keeps.
Result<bool> GroupObjects::has_whole(const FileRef& file, Witness least, const Spans& kept) {
  const std::optional<Found> found = TRY(find(file, least));
  if (!found || !file.has_children()) return found.has_value();
  const Result<Receipt>& receipt = found->receipt;
  return receipt && without(common(kept, {span_of(file)}), receipt->upload.spans).empty();
}

Result<GroupObjects::Object> GroupObjects::read(const std::string& key, const FileRef& file) const {
  Result<Bytes> bytes = store->get(key, {});
  if (!bytes && bytes.error().code != ErrorCode::not_found) return fail(bytes.error());
  if (!bytes) return fail(ErrorCode::damaged, "the object {} is missing", key);
  Result<WriteId> write;
  if (bytes->size() > file.size) {
    write = unwrapped<WriteId>(ByteSpan(*bytes).subspan(file.size));
    bytes->resize(file.size);
  }
  if (write && TreeFile::check(file, *bytes)) return Object{std::move(*bytes), *write};
  return fail(ErrorCode::damaged, "the object {} is damaged", key);
}

Result<> GroupObjects::tend_pins(const Need& kept) {
  if (pinned_for_ == kept) return {};
  for (Source& source : sources_) {
    Chain<Manifest> theirs(store, source.home.manifests());
    TRY(theirs.refresh());
    TRY(theirs.change([&](Manifest& next) -> Result<> {
      source.pinned = {};
      const auto pin = std::ranges::find(next.pins, source.pin, &Manifest::Pin::id);
      if (pin == next.pins.end()) return {};
      pin->snapshot.reset();
      pin->spans = common(pin->spans, kept.spans);
      pin->rollups = common(pin->rollups, kept.rollups);
      std::erase_if(pin->late_files, [&](const FileRef& file) { return !kept.covers(file); });
      source.pinned = pin->need();
      if (source.pinned == Need()) next.pins.erase(pin);
      return {};
    }));
  }
  pinned_for_ = kept;
  return {};
}

}  // namespace freezeframe::tier
