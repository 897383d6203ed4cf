#include "metadata/links/handlers.h"
#include "metadata/links/link_rows.h"

namespace reelfs::metadata {

Task<Result<InodeId>> read_link_directory(ShardLeader& leader, ReadLinkDirectoryRequest request) {
  return leader.read_inode(request.inode, [request](storage::View& view) -> Result<InodeId> {
    return load_inode(view, request.inode).value_or(InodeRow()).link_directory;
  });
}

Task<Result<LinkPage>> read_links(ShardLeader& leader, ReadLinksRequest request) {
  return leader.read_inode(request.inode, [request](storage::View& view) -> Result<LinkPage> {
    ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, request.inode));
    LinkPage page{{row.link_directory}};
    if (row.link_row_count == 0) return page;
    std::vector<storage::Row> link_rows =
        scan_link_rows(view, request.inode, request.first_link, ReadLinksRequest::kRowLimit + 1);
    if (link_rows.size() > ReadLinksRequest::kRowLimit) {
      page.next_link = LinkId(Key::parse_integer(link_rows.back().key, 1));
      link_rows.pop_back();
    }
    for (const storage::Row& link_row : link_rows)
      page.directories.push_back(storage::decode_row<InodeId>(link_row.value));
    return page;
  });
}

Task<Result<std::vector<InodeId>>> find_unrecorded_links(ShardLeader& leader,
                                                         FindUnrecordedLinksRequest request) {
  // An intent from feature version 3 can make a link_directory unknown.
  LockClaims claims;
  for (const InodeId inode : request.inodes) claims.push_back(make_inode_claim(inode));
  CO_RETURN_IF_ERROR(co_await leader.get_locks().wait_for_intents(std::move(claims)));
  co_return co_await leader.get_leadership().execute_step(
      [&](storage::View& view) -> Result<std::vector<InodeId>> {
        std::vector<InodeId> inodes = request.inodes;
        std::erase_if(inodes, [&](InodeId inode) {
          const Result<InodeRow> row = load_inode(view, inode);
          return !row.has_value() || row->link_directory != InodeId();
        });
        return inodes;
      });
}

}  // namespace reelfs::metadata
