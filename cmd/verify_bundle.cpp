#include "verify_bundle.h"

#include <nlohmann/json.hpp>

#include "export/bundle.h"
#include "operator.h"
#include "reading.h"
#include "runtime/cluster_file.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

Result<> check_against_store(const BundleCheck& check, const bundle::Verified& verified) {
  if (check.cluster_file.empty()) return fail(ErrorCode::usage, "no cluster is given");
  const std::string id = TRY(read_cluster_file(check.cluster_file)).id;
  if (id != verified.head.cluster) {
    return fail(ErrorCode::not_found, "it is from the cluster {}, not {}",
                printable(verified.head.cluster), id);
  }
  const auto reader = TRY(Reader::connect(check.cluster_file, verified.head.dataset));
  return bundle::verify_against(*reader, check.wait, check.folder, verified);
}

// A bundle travels, and $FREEZEFRAME_CLUSTER may name any cluster, or one that is down. Only
// --cluster insists on the store's word.
bool insists_on_store(const BundleCheck& check) {
  const char* ambient = std::getenv("FREEZEFRAME_CLUSTER");  // NOLINT(concurrency-mt-unsafe)
  return !check.cluster_file.empty() && (ambient == nullptr || check.cluster_file != ambient);
}

}  // namespace

Result<> verify_bundle(const BundleCheck& check) {
  const auto about_it = [&](const Error& error) {
    return fail(error.code, "the bundle {}: {}", check.folder, printable(error.message));
  };
  Owned<EVP_PKEY> key;
  if (!check.key.empty()) key = TRY(read_public_key(check.key));
  const Result<bundle::Verified> verified = bundle::verify_files(check.folder, key.get());
  if (!verified) return about_it(verified.error());
  const Result<> stored = check_against_store(check, *verified);
  if (!stored && (stored.error().code == ErrorCode::mismatch || insists_on_store(check)))
    return about_it(stored.error());

  const bundle::Head& head = verified->head;
  const std::string sum = sha256_of(bundle::print_manifest(verified->sums));
  const std::string revision = head.options.revision ? format_instant(*head.options.revision) : "";
  if (check.json) {
    using Json = nlohmann::ordered_json;
    return emit(json_line(Json{{"bundle", check.folder},
                               {"whole", true},
                               {"dataset", head.dataset},
                               {"from", format_instant(head.from)},
                               {"to", format_instant(head.to)},
                               {"revision", revision.empty() ? Json() : Json(revision)},
                               {"records", head.records},
                               {"files", head.files},
                               {"manifest_sha256", sum},
                               {"signer", head.signer.empty() ? Json() : Json(head.signer)},
                               {"signer_checked", key != nullptr},
                               {"store_checked", stored.has_value()}}));
  }
  return emit(
      fmt::format("{} is whole: {} files, with {} records of '{}' in ({}, {}]{}\n"
                  "The SHA-256 of its manifest is {}\n{}\n{}\n",
                  check.folder, head.files, head.records, printable(head.dataset),
                  format_instant(head.from), format_instant(head.to),
                  revision.empty() ? "" : ", with late records at revision " + revision, sum,
                  head.signer.empty()
                      ? "It is not signed."
                      : fmt::format("It is signed by {}{}", head.signer,
                                    key ? ", the key given." : "; --key checks whose key that is."),
                  stored ? "The store has the same records."
                         : "It was not checked against the store: " + stored.error().message));
}

}  // namespace freezeframe
