#include "runtime/object_stores/open_store.h"

#include "runtime/object_stores/folder_store.h"
#include "runtime/object_stores/impatient_store.h"
#include "runtime/object_stores/s3_store.h"

namespace freezeframe {
namespace {

class NoStore final : public ObjectStore {
 public:
  explicit NoStore(const Error& why) : why_{ErrorCode::unavailable, why.message} {}

  Result<Bytes> get(const std::string&, std::optional<Range>) override { return fail(why_); }
  Result<bool> create(const std::string&, ByteSpan) override { return fail(why_); }
  Result<> replace(const std::string&, ByteSpan) override { return fail(why_); }
  Result<> remove(const std::string&) override { return fail(why_); }
  Result<std::vector<std::string>> list(const std::string&, const std::string&,
                                        std::size_t) override {
    return fail(why_);
  }

 private:
  const Error why_;
};

}  // namespace

std::shared_ptr<ObjectStore> open_object_store(const std::string& url) {
  const Result<StoreUrl> parsed = StoreUrl::parse(url);
  if (!parsed) return std::make_shared<NoStore>(parsed.error());
  if (parsed->bucket.empty())
    return runtime::impatient(runtime::open_folder_store(parsed->path), parsed->path);
  return runtime::open_s3_store(*parsed, runtime::process_environment);
}

}  // namespace freezeframe
